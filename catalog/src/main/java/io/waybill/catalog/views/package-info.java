/** Views. They are small and seldom change, so each lives whole in the row of its name. */
package io.waybill.catalog.views;
