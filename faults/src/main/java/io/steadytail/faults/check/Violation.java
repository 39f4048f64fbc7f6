package io.steadytail.faults.check;

import java.util.List;

/** A broken promise, and the operations that show it. */
public record Violation(Promise promise, String reason, List<?> evidence) {}
