package io.steadytail.engine;

import java.util.List;

/** What a peer may lack of a partition. */
public record Difference(List<Entry> entries, List<Entry> records) {}
