package io.steadytail.replica.catchup;

import java.util.List;
import java.util.Map;

/**
 * Whom a replica catches up from, under the fence that it has taken.
 *
 * @param rank listings count if the sources give them at a fence of at least this rank
 * @param setAside those whose copies are, and for whom this fence counts too
 * @param trustees by node, the lives of the peers that were sealed against this replica until its
 *     own fence ended their seal. Its earlier lives voted only before that seal, so any one of them
 *     is source enough, for as long as that very process is whole and nobody else has started
 */
record Plan(
    List<Integer> sources,
    long rank,
    boolean throughSeal,
    List<Integer> setAside,
    Map<Integer, Long> trustees) {}
