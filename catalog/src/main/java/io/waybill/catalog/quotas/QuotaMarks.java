package io.waybill.catalog.quotas;

import io.waybill.catalog.Principal;
import io.waybill.catalog.Request;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.util.JsonUtil;

/** What the node that received a change tells its table's owner about quotas, among the request's parameters. */
public final class QuotaMarks {
    private static final String OVER = "over-quota";
    private static final String GROUPS = "quota-groups";

    /** The change is new work, and its sender has used up a quota. Its key stays free. */
    public static final class OverQuota extends RuntimeException {
        private static final long serialVersionUID = 1;

        public OverQuota() {
            super("The request is over a quota; nothing was changed", null, false, false);
        }
    }

    private QuotaMarks() {}

    /** Whether a request has any, which a client's must not. */
    public static boolean areOn(Request request) {
        return request.parameters().containsKey(OVER) || request.parameters().containsKey(GROUPS);
    }

    /** The change may still get the outcome that its key has. */
    public static Request over(Request request) {
        return request.with(Map.of(OVER, "true"));
    }

    public static boolean isOver(Request request) {
        return request.flag(OVER);
    }

    /** @param groups those of its sender that have a quota of tables */
    public static Request byMemberOf(List<String> groups, Request request) {
        return groups.isEmpty()
                ? request
                : request.with(
                        Map.of(GROUPS, JsonUtil.mapper().valueToTree(groups).toString()));
    }

    /** Gives the request's principal those groups, on the owner. */
    public static Request withGroups(Request request) {
        String groups = request.parameters().get(GROUPS);
        if (groups == null) {
            return request;
        }
        Principal sender = request.caller().principal();
        return request.by(request.caller()
                .as(new Principal(
                        sender.name(),
                        sender.id(),
                        sender.secretMark(),
                        List.of(JsonUtil.parse(groups, JsonUtil::getStringArray)))));
    }
}
