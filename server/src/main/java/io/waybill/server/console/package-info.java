/** A read-only web console: static files that call the same API as the CLI. */
package io.waybill.server.console;
