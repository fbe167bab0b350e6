/** Moving in from another catalog: serving its tables as mirrors, cutting them over, and watching it for forks afterwards. */
package io.waybill.catalog.mirrors;
