/** Who may call a node, and what they may do. */
package io.waybill.server.security;
