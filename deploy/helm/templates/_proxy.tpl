{{/* deploy/haproxy.cfg, to which the chart has a link, with a line for each pod in place of its three nodes. */}}
{{- define "waybill.proxyConfig" -}}
{{- $plain := list -}}
{{- $tracking := list -}}
{{- $single := list -}}
{{- range until (int (add .Values.voters .Values.nonVoters)) -}}
  {{- $host := printf "%s-%d.%s" (include "waybill.name" $) . (include "waybill.domain" $) -}}
  {{- $server := printf "    server pod%d %s:%v verifyhost %s resolvers pods init-addr libc,none" . $host $.Values.ports.http $host -}}
  {{- $plain = append $plain $server -}}
  {{- $tracking = printf "%s track ${1}/pod%d" $server . | append $tracking -}}
  {{- $single = printf "backend prompt-%d\n%s track prompt/pod%d\n" (add1 .) $server . | append $single -}}
{{- end -}}
{{- $config := .Files.Get "haproxy.cfg" -}}
{{- if not (contains "$NODE1" $config) -}}
  {{- fail "The chart's haproxy.cfg must be a link to deploy/haproxy.cfg, or a copy of it" -}}
{{- end -}}
{{- $config = regexReplaceAll `(backend prompt-\d\n.*\n)+` $config (join "" $single) -}}
{{- $config = regexReplaceAll `(?m)^ +server n[23] .*\n` $config "" -}}
{{- $config = regexReplaceAll `(?m)^ +server n1 "\$NODE1"$` $config (join "\n" $plain) -}}
{{- regexReplaceAll `(?m)^ +server n1 "\$NODE1" track (\w+)/n1$` $config (join "\n" $tracking) }}
# A pod comes back at another address. The first is looked up with libc, or a reload would accept before it knows any.
resolvers pods
    parse-resolv-conf
    # The health checks tell which nodes serve, so an outage of DNS must not take their addresses away.
    hold timeout 24d
    hold refused 24d
    hold nx 24d
    hold other 24d
{{- end -}}
