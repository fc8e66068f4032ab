"""Applies a tenant's `geos` and a request's `inference_geo` at one scheduler."""

from dataclasses import replace
from zlib import crc32

from lanternfall.api.errors import ApiError, invalid
from lanternfall.config.directory import RESTORES, TenantDirectory
from lanternfall.config.models import ModelSpec
from lanternfall.config.tenants import Tenant
from lanternfall.protocol.node import Node
from lanternfall.protocol.residency import Residency, residency_of

_REBOUND = ApiError(503, "geos_changed", "This tenant's `geos` changed while the request waited. Try again.")


class Geographies:
    def __init__(self, node: Node, tenants: TenantDirectory) -> None:
        self._node, self._tenants = node, tenants
        self._fleet = node.config.fleet  # Its regions change only at a restart.
        self._region = node.io.me.region
        geo = self._fleet.region_named[self._region].geo
        self.own_header = f"X-Lanternfall-Geo: {geo or 'none'}\r\n".encode()
        # `/tokenize` needs no key, so its text may be a bound tenant's. Only real engines are sent that text.
        self._keyless_geos = (geo,) if geo and self._fleet.has_real_engines else None

    def headers_for(self, tenant_id: str) -> bytes:
        """What an answer says of its tenant's binding as it is now, so that the client knows where not to go."""
        if not (tenant := self._tenants.with_id(tenant_id)):
            return b""
        revision = b"X-Geos-Revision: %d.%d.%d.%d\r\n" % (  # Each overrides those that follow it.
            self._tenants.geos_edited_ms.get(RESTORES, 0),
            self._tenants.geos_edited_ms.get(tenant.name, 0),
            self._tenants.serial,
            crc32(tenant_id.encode()),
        )
        return revision + f"X-Geos: {', '.join(tenant.geos)}\r\n".encode() if tenant.geos else revision

    def suits_any_request(self, tenant: Tenant, region: str) -> bool:
        """Whether a hint may name that region for a request whose model and `inference_geo` have not been read."""
        models = self._node.config.fleet.served_models
        narrowed = (
            residency_of(self._fleet, tenant.geos, geo, model.regions)
            for geo in ("", *(tenant.geos or self._fleet.geos))
            for model in models
        )
        return region == self._region or all(
            each.allows(region) for each in narrowed if each and each.regions
        )

    def misdirection(self, tenant: Tenant) -> ApiError | None:
        """Returns the refusal of a tenant whose content this scheduler may not read."""
        residency = residency_of(self._fleet, tenant.geos)
        if not residency or residency.allows(self._region, is_caller=True):
            return None
        problem = (
            f"This key's requests stay in {', '.join(tenant.geos or ())}, and this scheduler is in {self._region}. "
            f"Call one in {' or '.join(residency.regions) or 'a region with that `geo`'}."
        )
        return ApiError(421, "wrong_geo", problem)

    def change_since(self, tenant: Tenant, residency: Residency | None) -> ApiError | None:
        """Returns the refusal of a request that was read under other `geos` than its tenant now has."""
        now = residency_of(self._fleet, tenant.geos)
        is_same = (now and now.callers) == (residency and residency.callers)
        return self.misdirection(tenant) or (None if is_same else replace(_REBOUND))

    def residency_for(self, tenant: Tenant | None, inference_geo: str, model: ModelSpec) -> Residency | None:
        """Raises `ApiError` if that leaves no region."""
        geos = tenant.geos if tenant else self._keyless_geos
        known = [geo for geo in self._fleet.geos if not geos or geo in geos]
        if inference_geo and inference_geo not in known:
            raise invalid("inference_geo", f"must be one of {', '.join([*known, 'global'])}")
        residency = residency_of(self._fleet, geos, inference_geo, model.regions)
        if residency and not residency.regions:
            raise invalid(
                "model", f"does not run in {inference_geo or ', '.join(geos or ())}", "model_not_in_geo"
            )
        return residency
