"""Which models a caller with no key may name, and so learn to exist."""

from collections import Counter
from collections.abc import Collection

from lanternfall.config.directory import TenantDirectory


class PublicNames:
    """Once any tenant has `models`, every name is private, but for the first model's if all tenants may name it."""

    def __init__(self, directory: TenantDirectory) -> None:
        self._directory = directory
        self._lists: dict[str, set[str]] = {}  # By tenant.
        self._listed = Counter[str]()
        directory.watchers.append(self._update)
        self._update(directory.in_force)

    def has(self, name: str, is_first: bool) -> bool:
        return not self._lists or (is_first and self._listed[name] == len(self._lists))

    def _update(self, tenants: Collection[str]) -> None:
        for name in tenants:
            self._listed.subtract(self._lists.get(name, ()))
            if (tenant := self._directory.in_force.get(name)) and tenant.models:
                self._lists[name] = set(tenant.models)
                self._listed.update(self._lists[name])
            else:
                self._lists.pop(name, None)
