/**
 * Real catalogs on a simulated log, blob store, network and clock, on one thread, so that a run replays from its seed.
 * {@link io.waybill.catalog.simulation.Simulation} is the way in.
 */
package io.waybill.catalog.simulation;
