package io.fenceline.history;

import io.fenceline.receipt.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compact receipts in order of id. The work for one page is bounded, so a page may be short, or
 * even empty, and still not be the last.
 *
 * @param next what to search after for the next page; absent on the last page
 */
public record Page(List<Receipt> receipts, @Nullable Long next) {}
