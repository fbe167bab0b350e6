/** The operator's commands. Each prints a table for people, or with {@code --json} the data behind it. */
package io.waybill.cli.admin;
