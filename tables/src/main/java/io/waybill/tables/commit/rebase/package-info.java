/** When a snapshot may land on a newer parent than its writer saw, and how it is carried there. */
package io.waybill.tables.commit.rebase;
