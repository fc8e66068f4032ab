"""The blocks in which a user says something. Documents and search results become a chat's text."""

from typing import Literal

from msgspec import Struct

from lanternfall.api.errors import invalid, unsupported
from lanternfall.api.options.body import Fields
from lanternfall.api.options.conversation import image_fields


class TextBlock(Struct, tag="text"):
    text: str


class _Citations(Struct):
    enabled: bool | None = None


class _Source(Struct, frozen=True):
    type: Literal["text", "content", "base64", "url", "file"]
    data: str | None = None
    content: str | list[TextBlock] | None = None


class DocumentBlock(Struct, tag="document"):
    source: _Source
    title: str | None = None
    context: str | None = None
    citations: _Citations | None = None


class SearchResultBlock(Struct, tag="search_result"):
    source: str
    title: str
    content: list[TextBlock]
    citations: _Citations | None = None


class _Transformations(Struct, forbid_unknown_fields=True):
    oversized_image: Literal["downsize", "error"] | None = None


class ImageBlock(Struct, tag="image"):
    source: _Source = _Source("file")
    transformations: _Transformations | None = None

    def as_part(self, place: str) -> Fields:
        """A source with no data is refused as one that would have to be fetched."""
        if self.transformations and self.transformations.oversized_image == "error":
            why = "an engine scales an image down without saying so"
            raise unsupported(f"{place}.transformations.oversized_image", why)
        return image_fields(f"data:;base64,{self.source.data}" if self.source.data else "", place)


TextualBlock = TextBlock | DocumentBlock | SearchResultBlock


def text_of(block: TextualBlock, field: str) -> str:
    """`field` is the block's place in the body."""
    if isinstance(block, TextBlock):
        return block.text
    if block.citations and block.citations.enabled:
        raise unsupported(f"{field}.citations", "no reply has citations")
    if isinstance(block, SearchResultBlock):
        return _tagged("search_result", block.content, source=block.source, title=block.title)
    source = block.source
    if source.type not in ("text", "content"):
        raise unsupported(f"{field}.source.type", "only text is served, and no files")
    name, content = ("data", source.data) if source.type == "text" else ("content", source.content)
    if content is None:
        raise invalid(f"{field}.source.{name}", "is required", "missing_parameter")
    return _tagged("document", content, title=block.title, context=block.context)


def _tagged(kind: str, content: str | list[TextBlock], **about: str | None) -> str:
    lines = [f"<{name}>{value}</{name}>" for name, value in about.items() if value]
    lines += [content] if isinstance(content, str) else [each.text for each in content]
    return "\n".join([f"<{kind}>", *lines, f"</{kind}>"])
