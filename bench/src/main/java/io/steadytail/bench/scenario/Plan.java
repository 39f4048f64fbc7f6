package io.steadytail.bench.scenario;

import io.steadytail.bench.rig.Layout;

/**
 * A scenario's rig, data and load, before any overrides.
 *
 * @param cacheMib each node's value cache, or zero for a quarter of its data
 * @param residentMib the most memory that a node may use, or zero for no limit
 */
public record Plan(Layout layout, int keys, int rate, int cacheMib, int residentMib) {
  static Plan slice(Form form, int spares) {
    return form == Form.CI
        ? new Plan(new Layout(4, spares, 1, 2, true), 20_000, 1_000, 0, 1536)
        : new Plan(new Layout(6, spares, 2, 6, true), 4_000_000, 120_000, 0, 1536);
  }

  Plan withNodes(int nodes) {
    Layout resized =
        new Layout(
            nodes,
            layout.spares(),
            layout.coresPerNode(),
            layout.generatorCores(),
            layout.capped());
    return new Plan(resized, keys, rate, cacheMib, residentMib);
  }

  /** No generator on the same machine can swamp a Slice, so this has a quarter of its cores. */
  static Plan swampable(Form form) {
    Plan slice = slice(form, 0);
    return form == Form.CI
        ? slice
        : new Plan(
            new Layout(3, 0, 1, 8, true),
            slice.keys() / 2,
            slice.rate() / 4,
            0,
            slice.residentMib());
  }

  static Plan sideBySide(Form form) {
    return form == Form.CI
        ? new Plan(new Layout(3, 0, 1, 2, false), 20_000, 1_000, 64, 0)
        : new Plan(new Layout(3, 0, 4, 8, false), 2_000_000, 70_000, 3072, 0);
  }
}
