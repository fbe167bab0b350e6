/** Which request a node starts next, and which it sends away. {@link io.waybill.server.scheduler.Scheduler} is the way in. */
package io.waybill.server.scheduler;
