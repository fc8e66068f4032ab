"""The page at `cluster.json`'s `dashboard`: who is running where, and what they have cost."""

from jinja2 import Environment

from lanternfall.cluster.roster import NodeEntry
from lanternfall.model.fleet import Fleet

_PAGE = """<!doctype html>
<meta charset="utf-8"><meta http-equiv="refresh" content="2"><title>Lanternfall: {{ fleet.name }}</title>
<style>
body { font: 15px system-ui; margin: 2em } section { display: inline-block; vertical-align: top; margin: 1em }
td { padding-right: 1em } .down { color: #b00 }
</style>
<h1>Lanternfall: {{ fleet.name }}</h1>
{% for region in fleet.regions %}<section>
<h2>{{ region.name }}</h2><p>Pods have cost ${{ "%.2f" | format(usd[region.name]) }}.</p>
<table>{% for node in nodes if node.region == region.name %}
<tr><td><a href="{{ node.url }}/metrics">{{ node.name }}</a><td>{{ node.role }}
{% if node.running %}<td>pid {{ node.pid }}{% else %}<td class="down">down{% endif %}
{% endfor %}</table></section>{% endfor %}
"""
_TEMPLATE = Environment(autoescape=True).from_string(_PAGE)


def status_page(fleet: Fleet, nodes: list[NodeEntry], usd: dict[str, float]) -> str:
    return _TEMPLATE.render(fleet=fleet, nodes=nodes, usd=usd)
