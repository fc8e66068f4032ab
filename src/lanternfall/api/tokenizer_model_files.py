from pathlib import Path
from typing import Any

import msgspec

from lanternfall.config.fleet_errors import InputError


class ModelFiles:
    """What a model's folder says about chat, beside its `tokenizer.json`."""

    def __init__(self, tokenizer_path: Path) -> None:
        self._folder = tokenizer_path.parent
        self._config = self._read("special_tokens_map.json") | self._read("tokenizer_config.json")

    @property
    def special_tokens(self) -> dict[str, str]:
        """`bos_token` and the like, which a template is given as variables."""
        named = {name: token for name, token in self._config.items() if name.endswith("_token")}
        if isinstance(extra := self._config.get("extra_special_tokens"), dict):
            named |= extra
        texts = {
            name: token.get("content") if isinstance(token, dict) else token for name, token in named.items()
        }
        return {name: text for name, text in texts.items() if isinstance(text, str)}

    @property
    def eos_token_ids(self) -> list[int]:
        config = self._read("generation_config.json") or self._read("config.json")
        ids = config.get("eos_token_id")
        return [each for each in (ids if isinstance(ids, list) else [ids]) if isinstance(each, int)]

    @property
    def template_source(self) -> str | None:
        if (path := self._folder / "chat_template.jinja").exists():
            return read_template(path)
        source = self._config.get("chat_template")
        if isinstance(source, list):
            source = next((each.get("template") for each in source if each.get("name") == "default"), None)
        return source if isinstance(source, str) else None

    def check_that_it_suits(self, source: str) -> None:
        """Jinja prints nothing for a variable that is missing, and a prompt without its BOS token looks fine."""
        if not self._config and ("bos_token" in source or "eos_token" in source):
            raise InputError(
                f"the chat template names special tokens, so {self._folder} needs a tokenizer_config.json"
            )

    def _read(self, name: str) -> dict[str, Any]:
        try:
            return msgspec.json.decode((self._folder / name).read_bytes(), type=dict[str, Any])
        except FileNotFoundError:
            return {}
        except (OSError, ValueError) as error:
            raise InputError(f"{self._folder / name}: {error}") from None


def read_template(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8")
    except (OSError, UnicodeDecodeError) as error:
        raise InputError(f"chat template {path}: {error}") from None
