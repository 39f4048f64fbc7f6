package io.steadytail.bench.rig;

/**
 * The size of a rig.
 *
 * @param nodes how many found the cluster
 * @param spares how many more may join
 * @param capped whether each node has a capped disk and link of its own
 */
public record Layout(int nodes, int spares, int coresPerNode, int generatorCores, boolean capped) {
  public int slots() {
    return nodes + spares;
  }
}
