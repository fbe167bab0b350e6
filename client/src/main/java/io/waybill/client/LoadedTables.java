package io.waybill.client;

import java.util.List;

/**
 * Tables as they all were at one moment. Each stays at that version until it is refreshed or commits.
 *
 * @param tables in the order in which they were asked for
 * @param cursor from which {@link Events} gives exactly the later changes
 */
public record LoadedTables(List<WaybillTable> tables, String cursor) {}
