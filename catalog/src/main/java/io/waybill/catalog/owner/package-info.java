/**
 * What a node does for the tables that it owns: caches them, and builds each commit on the one before without waiting
 * for the log. None of it is needed for safety, which rests on each command's conditions alone.
 */
package io.waybill.catalog.owner;
