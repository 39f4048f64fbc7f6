package io.steadytail.faults.check;

import io.steadytail.faults.history.Op;
import java.util.List;

/** A broken promise, and the operations that show it. */
public record Violation(Promise promise, String reason, List<Op> evidence) {}
