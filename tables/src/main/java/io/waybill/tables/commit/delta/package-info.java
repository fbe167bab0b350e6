/** What a writer's snapshot really changes, read from its manifests, and the checks on that. */
package io.waybill.tables.commit.delta;
