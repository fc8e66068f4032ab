"""From an HTTP request to a `Request` for the core, or to an error that names what is wrong."""

import time
import zlib
from base64 import b64decode
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from dataclasses import replace
from functools import lru_cache, partial
from hashlib import blake2s, sha256

import msgspec

from lanternfall.api.dialects.base import Dialect, ReplyOptions
from lanternfall.api.errors import ApiError, invalid, unsupported
from lanternfall.api.http.headers import client_request_id, deadline_ms_of, may_defer, tries_before
from lanternfall.api.http.request import HttpRequest
from lanternfall.api.models import ApiModel, ModelDirectory
from lanternfall.api.options.body import Fields, read_fields
from lanternfall.api.options.conversation import ImagePart, images_in, with_system_messages_joined
from lanternfall.api.options.engines import (
    body_to_render,
    hides_reasoning,
    passthrough_for,
    sampling_for,
    seed_from,
    with_messages,
)
from lanternfall.api.options.fields import ON_ENGINE_LOSS, RequestOptions, read_options
from lanternfall.api.options.sizes import body_too_large, max_body_bytes
from lanternfall.api.prompt.building import (
    messages_of,
    one_prompt,
    refuse_other_routes_fields,
    text_to_echo,
    tokenize,
    tokenize_chat,
    truncated,
)
from lanternfall.api.prompt.image_data import set_image_data_aside
from lanternfall.api.prompt.images import checked_image_chat
from lanternfall.api.prompt.long_words import has_more_tokens
from lanternfall.api.prompt.template import Moment, template_inputs
from lanternfall.api.resume.ids import IdSigner, ResumeToken, cut_to_tokens_in, model_tag_in
from lanternfall.api.tenants.accounts import Account
from lanternfall.api.tenants.geos import Geographies
from lanternfall.api.window import limit_too_large, overflow, prompt_too_long
from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS
from lanternfall.protocol.identity import ServedModel
from lanternfall.protocol.node import ClusterConfig
from lanternfall.protocol.request import (
    RenderedPrompt,
    Request,
    Resume,
    TemplateHabits,
    deadline_margin_s,
    default_deadline_ms,
)
from lanternfall.protocol.residency import Residency
from lanternfall.protocol.sampling import Passthrough, Sampling
from lanternfall.protocol.serving import Render
from lanternfall.protocol.tokens import BLOCK_TOKENS, TOKEN_BYTES, PrefixHasher
from lanternfall.records.facts import RequestRef
from lanternfall.records.log import Pages
from lanternfall.runtime.connection import MAX_FRAME_BYTES

_MAX_DELIVERED_TEXT_BYTES = 32 * 1024  # It is tokenised on the event loop.
_MAX_RENDER_BYTES = MAX_FRAME_BYTES - 2**16
_USUAL_EXTRA_BYTES = 1024
_REMEMBERED_ROOTS = 1024
_ALWAYS_TOKENIZED_TOKENS = 512_000
_VLLM_COMPLETION_TOKENS = 16  # Where vLLM and OpenAI end a completion that has no `max_tokens`.


class ParsedRequest(msgspec.Struct, eq=False):
    """A request that has passed every check, and how its reply is wanted."""

    request: Request
    model: ApiModel
    account: Account
    authorization: bytes  # The key may be revoked before the request is accepted.
    x_tenant: bytes | None  # So may its right to act for that tenant.
    signed_id: RequestRef
    resume_token: ResumeToken | None
    fingerprint: bytes  # A hash of all that decides the reply.
    stops: list[str]
    dialect: Dialect
    reply_options: ReplyOptions
    traceparent: bytes
    client_request_id: str
    is_resumable: bool  # Whether its events have ids. Common SSE clients cannot parse them.
    call_key: bytes  # A digest of the tenant, its `X-Call-Key` and the options. Empty without that header.
    tries_before: int
    says_latest: bool  # A resume's client has no later event than the one that it resumes from.
    may_be_hedged: bool  # Its proxy will send it elsewhere too, if no status line comes.
    is_cut_to_fit: bool  # Its prompt's length may depend on the engines' window.
    streamed: bool
    has_events: bool  # A reply that is not streamed can be resumed only as the last of some events.
    repeats_reply: bool  # Its stream ends with its whole text.
    # Orders a request's connections as their client sent them, whichever arrived first. The first has -1.
    tries_known: int
    held_bytes: int  # What its stream keeps of the request, beyond the few kilobytes that any stream takes.
    names_tokens: bool = False  # Its events have token ids, since its text may not tokenise as it was made.


class _ReplyTerms(msgspec.Struct):
    """How a reply is made and where it ends. They are the same for a request and for each of its resumes."""

    max_tokens: int  # Of each choice.
    ignore_eos: bool
    is_sampled: bool
    passthrough: Passthrough | None
    fingerprint: bytes
    hides_reasoning: bool

    def sampling_of(self, options: RequestOptions, default_seed: int) -> Sampling:
        return sampling_for(options, self.max_tokens, default_seed, self.passthrough)


class Preprocessor:
    """Validates a request, tokenises and hashes its prompt, and issues its id or verifies its resume token."""

    def __init__(
        self,
        config: ClusterConfig,
        models: ModelDirectory,
        id_signer: IdSigner,
        wall_s: Callable[[], float] = time.time,
        scheduler: str = "",
        geographies: Geographies | None = None,
    ) -> None:
        self._geographies = geographies
        self._models = models
        self._id_signer = id_signer
        self._wall_s = wall_s
        self._any_model_samples = any(model.abilities.samples for model in config.fleet.model_named.values())
        self._hasher = PrefixHasher(config.secret)
        self._root_of = lru_cache(_REMEMBERED_ROOTS)(self._hasher.root)
        self._pages = Pages(scheduler=scheduler)

    def to_render(
        self,
        http: HttpRequest,
        account: Account | None,
        dialect: Dialect | None,
        model: ApiModel | None = None,
    ) -> tuple[ApiModel, Render | None, Callable[[], bytes] | None]:
        """Returns the request's model, and what one of its engines must render if the prompt is text.

        It refuses what an engine should never be sent. `/tokenize` has no dialect, and takes both kinds.
        For a chat with images, it also returns the work that checks them and makes its `image_chat`.
        """

        def images_of(body: bytearray) -> list[ImagePart]:
            return images_in(self._read(replace(http, body=body), account, dialect, model)[0].messages or [])

        if http.takes_images and not http.image_data:
            set_image_data_aside(http, images_of)
        options, model, _, habits = self._read(http, account, dialect, model)
        residency = self._residency_of(account, options, model)
        is_chat, takes_images = bool(dialect and dialect.is_chat), "image" in model.spec.inputs
        if dialect:
            refuse_other_routes_fields(options, is_chat)
        check_images = None
        if is_chat or options.messages is not None:
            messages, _ = messages_of(options, takes_images=takes_images), template_inputs(options)
            if takes_images and images_in(messages):
                if account is None:  # Even a tiny file may take an engine seconds and gigabytes.
                    raise unsupported("messages", "images need a key")
                domain = account.cache_domain
                root = self._root_of(domain, options.cache_salt, model.adapter, model.spec.salt, residency)
                check_images = partial(checked_image_chat, options, root, http.image_data)
        elif not isinstance(one_prompt(options.prompt), str):
            return model, None, None
        window_tokens = self._models.window_tokens(model)
        if b"last-event-id" not in http.headers:
            # The engine would refuse such a limit in words that no client knows, before it counted the prompt.
            for name in options.given.keys() & {"max_tokens", "max_completion_tokens"}:
                options.given[name] = min(options.given[name], window_tokens)
        body = body_to_render(options)
        field = "prompt" if options.messages is None else "messages"
        if len(body) > _MAX_RENDER_BYTES:
            raise overflow(f"An engine can be sent {_MAX_RENDER_BYTES} bytes of text.", field)
        # An engine would spend seconds on finding that out, on the one thread that renders everybody's prompts.
        most_tokens = self._most_to_tokenize(model)
        if len(body) > most_tokens and has_more_tokens(model.tokenizer.encoder, body.decode(), most_tokens):
            raise prompt_too_long(field, None, window_tokens)
        ask = Render(0, body, is_chat, model.spec.name, habits=habits, residency=residency)
        return model, ask, check_images

    def _read(
        self,
        http: HttpRequest,
        account: Account | None,
        dialect: Dialect | None,
        model: ApiModel | None = None,
        read_elsewhere: Collection[str] = (),
    ) -> tuple[RequestOptions, ApiModel, bytes, TemplateHabits | None]:
        """Returns what a body asks for, its model, what its reply must repeat, and any habits that mattered."""
        if len(http.body) > (most_bytes := max_body_bytes(http.window_tokens)):  # Only images may pass that.
            raise body_too_large(most_bytes)
        fields = read_fields(http.body, http.window_tokens)
        for name in read_elsewhere:
            fields.pop(name, None)
        echo, may_join, wants_least_effort, only_prefills = b"", False, False, False
        if dialect and dialect.translate:
            fields, echo, may_join, wants_least_effort, only_prefills = dialect.translate(fields)
        options = read_options(fields, len(http.body), samples=self._any_model_samples)
        model = model or self._model_for(http, options, account)
        samples = model.spec.abilities.samples
        for_model: Fields = {}
        habits = model.template.habits
        if may_join and not habits.takes_later_system_messages:
            for_model["messages"] = with_system_messages_joined(fields["messages"])
        if wants_least_effort and habits.least_effort != options.reasoning_effort:
            for_model["reasoning_effort"] = habits.least_effort
        if for_model or samples != self._any_model_samples:
            options = read_options(fields | for_model, len(http.body), samples=samples)
        if only_prefills:
            if options.stream:
                raise invalid("max_tokens", "must be at least 1 in a stream")
            options.max_tokens = 0
        return options, model, echo, habits if may_join or wants_least_effort else None

    def _residency_of(
        self, account: Account | None, options: RequestOptions, model: ApiModel
    ) -> Residency | None:
        tenant = account.tenant if account else None
        if not (
            options.inference_geo or model.spec.regions or (tenant.geos if tenant else self._geographies)
        ):
            return None
        if not self._geographies:
            raise unsupported("inference_geo", "only a scheduler keeps a request to a geography")
        return self._geographies.residency_for(tenant, options.inference_geo or "", model.spec)

    def _most_to_tokenize(self, model: ApiModel) -> int:
        """Well beyond the window, so that `/tokenize` can tell a caller how much to cut."""
        return max(2 * self._models.window_tokens(model), _ALWAYS_TOKENIZED_TOKENS)

    def time_left_s(self, http: HttpRequest, account: Account) -> float:
        """Until the request would be given up."""
        if signed_id := self.resumed_id(http, account):
            allowed_s = (signed_id.deadline_ms - signed_id.arrived_ms) / 1000
            return signed_id.deadline_ms / 1000 - deadline_margin_s(allowed_s) - self._wall_s()
        allowed_s = (deadline_ms_of(http) or default_deadline_ms(0)) / 1000
        return http.arrived_s + allowed_s - deadline_margin_s(allowed_s) - time.monotonic()

    def most_renderings(self, http: HttpRequest, account: Account) -> int:
        """A resume may have to be tried in other time zones."""
        if not ((resumed := self.resumed_id(http, account)) and (model := self._resumed_model(http))):
            return 1
        return 1 + len(model.template.clocks_elsewhere(resumed.arrived_ms / 1000))

    def parse(
        self,
        http: HttpRequest,
        account: Account,
        dialect: Dialect,
        read_elsewhere: Collection[str] = (),
        rendered: RenderedPrompt | None = None,
        *,
        model: ApiModel | None = None,
        is_guess: bool = False,
        image_chat: bytes = b"",
    ) -> ParsedRequest:
        """`model` is the one that `rendered` was made for, since an alias may have moved meanwhile."""
        chat, headers = dialect.is_chat, http.headers
        event_id = headers.get(b"last-event-id", b"")
        options, model, echo, _ = self._read(http, account, dialect, model, read_elsewhere)
        asked_ms = deadline_ms_of(http)
        arrived_ms = int((self._wall_s() - (time.monotonic() - http.arrived_s)) * 1000)
        # A template may print the date, and a resume after midnight must still get the same prompt.
        resumed = self.resumed_id(http, account) if event_id else None
        first_arrived_s = (resumed.arrived_ms if resumed else arrived_ms) / 1000
        is_bound = options.inference_geo or model.spec.regions or account.tenant.geos
        residency = self._residency_of(account, options, model) if is_bound else None
        root = self._root_of(
            account.cache_domain, options.cache_salt, model.adapter, model.spec.salt, residency
        )
        tokens = rendered.tokens if rendered else tokenize(model, options, chat, first_arrived_s, root)
        refuse_other_routes_fields(options, chat)
        if image_chat:
            options.needs_relay = True  # Only the engine's chat route takes images.
        if options.echo:
            echo = msgspec.json.encode(text_to_echo(model, options, tokens))[1:-1]
        is_cut_to_fit = options.truncate_prompt_tokens == -1
        window_tokens = self._models.window_tokens(model)
        if options.truncate_prompt_tokens is not None:
            cut_to_tokens = cut_to_tokens_in(event_id) if is_cut_to_fit else 0
            tokens = truncated(tokens, options, window_tokens, cut_to_tokens)
        terms_of = partial(self._terms_of, http, dialect, options, model, tokens, rendered)
        renders = model.spec.abilities.renders_chats
        terms = terms_of(relays := renders and self._models.needs_engines_text(model, options, chat))
        if resumed and renders and not self._is_signed_over(terms, http, account):
            terms = terms_of(not relays)  # Its first scheduler may have heard more of the engines, or less.
        prompt_tokens = len(tokens) // TOKEN_BYTES
        allowed_ms = asked_ms or default_deadline_ms(
            min(min(terms.max_tokens, window_tokens - prompt_tokens) * options.n, MAX_CONTEXT_TOKENS)
        )
        has_default_deadline = not asked_ms and _was_allowed(resumed, allowed_ms)
        call_key = _call_key(account.name, http, options)
        is_resumable = _is_resumable(http, options)
        resume_token = resume = None
        if event_id:
            try:
                resume_token = self._id_signer.read_resume_token(account.name, terms.fingerprint, event_id)
            except ApiError:
                again = partial(
                    self.parse, http, account, dialect, read_elsewhere, model=model, is_guess=True
                )
                guesses = self._other_prompts(options, model, first_arrived_s, tokens, rendered)
                if chat and not is_guess and (parsed := _first_that_parses(again, guesses)):
                    return parsed
                raise
            resume = self._resume_from(resume_token, http, options, model, arrived_ms)
            signed_id, allowed_ms = resume_token.signed_id, resume_token.allowed_ms(arrived_ms)
            call_seed = resume_token.stem.call_seed
        else:
            call_seed = seed_from(call_key) if call_key and terms.is_sampled else 0
            page = self._pages.next(call_key, time.monotonic())
            signed_id = self._id_signer.issue(account.name, page, arrived_ms, allowed_ms)
        stops = [] if terms.passthrough else options.stops  # The engine matches a passthrough's.
        request = Request(
            id=signed_id.id,
            tenant=account.name,
            tokens=tokens,
            root=root,
            hashes=self._hasher.chain(root, tokens),
            max_tokens=min(terms.max_tokens * options.n, MAX_CONTEXT_TOKENS - prompt_tokens),
            arrived_s=http.arrived_s,
            deadline_s=http.arrived_s + allowed_ms / 1000,
            ignore_eos=terms.ignore_eos,
            sim_output_tokens=options.sim_output_tokens,
            flex=options.service_tier == "flex",
            resume=resume,
            # Gain: a cut-off region with no room refuses at once, so the request can be on time elsewhere. Not
            # measured alone: simulated, a client that follows all hints and leaves sooner had 13 requests not
            # good in a partition, against 6,989. Why off: it helps only a client that goes elsewhere. Turn on: on
            # such a client's first try, as the shipped one does. See journal/leaving-a-bad-scheduler.md.
            follows_hints=b"x-follows-hints" in http.headers,
            sampling=terms.sampling_of(options, call_seed or seed_from(signed_id.id.encode()))
            if terms.is_sampled
            else None,
            call_seed=call_seed,
            adapter=model.adapter,
            model=model.spec.name,
            identity=resume_token.stem.identity if resume_token else 0,
            window_tokens=resume_token.stem.window_tokens if resume_token else 0,
            has_stops=bool(stops),
            may_resume=is_resumable,
            names_a_sample=options.has_seed,
            continues_on_loss=options.given.get(ON_ENGINE_LOSS, account.tenant.on_engine_loss) == "continue",
            has_default_deadline=has_default_deadline,
            may_defer=options.service_tier == "flex" and may_defer(http),
            residency=residency,
            image_chat=image_chat,
            margin_s=None if is_resumable else deadline_margin_s(allowed_ms / 1000, can_resume=False),
        )
        options.return_token_ids &= not terms.hides_reasoning
        authorization, traceparent = headers.get(b"authorization", b""), headers.get(b"traceparent", b"")
        extra_bytes = len(authorization) + len(traceparent) + 4 * sum(map(len, stops)) + len(echo)
        extra_bytes += len(terms.passthrough.fields) if terms.passthrough else 0
        tries = tries_before(http)
        return ParsedRequest(
            request=request,
            model=model,
            account=account,
            authorization=authorization,
            x_tenant=http.headers.get(b"x-tenant"),
            signed_id=signed_id,
            resume_token=resume_token,
            fingerprint=terms.fingerprint,
            stops=stops,
            dialect=dialect,
            reply_options=_reply_options(
                options, model, request, signed_id, resume_token, echo, self._models.served(model)
            ),
            traceparent=traceparent,
            client_request_id=client_request_id(http).decode() or options.request_id,
            is_resumable=is_resumable,
            call_key=call_key,
            tries_before=tries,
            # Gain: on engines that do not repeat themselves, a stream can outlive its pod and its scheduler, and
            # its resume waits for no other region; not measured. Why off: only the client knows that it has no
            # later event. Turn on: in a client that resumes from its last, as the shipped one does.
            # See journal/bugs/bug-new-resume-from-an-earlier-event.md.
            says_latest=http.headers.get(b"x-is-latest") == b"1",
            may_be_hedged=options.stream and not resume and b"x-proxy-takes-heartbeats" in http.headers,
            is_cut_to_fit=is_cut_to_fit,
            streamed=options.stream,
            has_events=options.stream or is_resumable,
            repeats_reply=options.stream and dialect.repeats_reply,
            tries_known=max(resume_token.stem.rank, tries) if resume_token else -1,
            names_tokens=terms.is_sampled and is_resumable and b"x-name-tokens" in headers,
            held_bytes=len(tokens) + len(image_chat) + max(extra_bytes - _USUAL_EXTRA_BYTES, 0),
        )

    def _is_signed_over(self, terms: _ReplyTerms, http: HttpRequest, account: Account) -> bool:
        try:
            self._id_signer.read_resume_token(account.name, terms.fingerprint, http.headers[b"last-event-id"])
        except ApiError:
            return False
        return True

    def _terms_of(
        self,
        http: HttpRequest,
        dialect: Dialect,
        options: RequestOptions,
        model: ApiModel,
        tokens: bytes,
        rendered: RenderedPrompt | None,
        relays: bool,
    ) -> _ReplyTerms:
        chat, is_resume = dialect.is_chat, b"last-event-id" in http.headers
        max_tokens = self._token_limit(model, options, len(tokens) // TOKEN_BYTES, chat, is_resume)
        if rendered and rendered.max_tokens:
            max_tokens = min(max_tokens, rendered.max_tokens)
        samples = model.spec.abilities.samples
        ignore_eos = options.ignore_eos if samples else _ignores_eos(options, max_tokens)
        sampling, passthrough, is_hidden = None, None, False
        if samples:
            parses_reasoning = model.spec.engines_parse_reasoning or bool(
                rendered and rendered.parses_reasoning
            )
            if relays or model.tokenizer.leaves_text_to_engine(tokens):
                options = msgspec.structs.replace(options, needs_relay=True)
            passthrough = passthrough_for(options, max_tokens, chat=chat, parses_reasoning=parses_reasoning)
            sampling = sampling_for(options, max_tokens, seed_from(b""), passthrough)
            is_hidden = hides_reasoning(options, parses_reasoning=chat and parses_reasoning)
        # Not the block hashes: they depend on the tenant's cache domain, which may change while a stream is open.
        facts = (
            dialect.path,
            options.cache_salt,
            (options.model or model.name, model.name, model.digest),
            sha256(tokens).digest(),
            (max_tokens, ignore_eos, options.sim_output_tokens, options.stops),
            sampling,
            # So no resume can drop it, and a release that would ignore it refuses the event id.
            *([options.inference_geo] if options.inference_geo else ()),
        )
        fingerprint = blake2s(msgspec.msgpack.encode(facts)).digest()
        # After the fingerprint, since a resume's scheduler may have heard less of the engines.
        if passthrough and chat and (served := self._models.served(model)) and served.needs_messages:
            passthrough = with_messages(passthrough, options)
        return _ReplyTerms(max_tokens, ignore_eos, samples, passthrough, fingerprint, is_hidden)

    def _resume_from(
        self, token: ResumeToken, http: HttpRequest, options: RequestOptions, model: ApiModel, arrived_ms: int
    ) -> Resume:
        signed_id = token.signed_id
        if not options.stream and (token.position or token.end):
            raise invalid("stream", "must be true to resume a reply that was streamed")
        if token.expires_ms < min(arrived_ms, signed_id.deadline_ms):
            raise invalid("Last-Event-ID", "is a day old, and has expired", "invalid_event_id")
        spent_s = (signed_id.deadline_ms - signed_id.arrived_ms - token.allowed_ms(arrived_ms)) / 1000
        digest_key = self._id_signer.digest_key(signed_id.id)
        resume = Resume(token.position, token.digest, digest_key, token.stem.plan.decode_pod, spent_s)
        if not resume.matches(delivered := _named_tokens(http.headers.get(b"x-delivered-tokens", b""))):
            delivered = self._delivered(http.headers.get(b"x-delivered-text", b""), options, model)
        return replace(resume, tokens=delivered) if resume.matches(delivered) else resume

    def _other_prompts(
        self,
        options: RequestOptions,
        model: ApiModel,
        arrived_s: float,
        tried: bytes,
        rendered: RenderedPrompt | None,
    ) -> Iterator[RenderedPrompt]:
        """What a resume's chat may have been made into at first: by another clock, or by an engine.

        An engine prints today's date, but what else it says of a prompt holds for yesterday's too.
        """
        said = [rendered or RenderedPrompt(b"")]
        if model.spec.abilities.renders_chats and not rendered:
            said.append(RenderedPrompt(b"", parses_reasoning=True))
        clocks: list[Moment] = [arrived_s, *model.template.clocks_elsewhere(arrived_s)]
        for clock in clocks:
            is_tried = clock == arrived_s and not rendered
            tokens = tried if is_tried else tokenize_chat(model, options, clock)
            for each in said[is_tried:]:
                yield msgspec.structs.replace(each, tokens=tokens)

    def _delivered(self, header: bytes, options: RequestOptions, model: ApiModel) -> bytes:
        """The tokens of the text that the client says it has. They only save time, so a bad header is no error."""
        if not (header or options.delivered_text):
            return b""
        try:
            packed = zlib.decompressobj().decompress(b64decode(header), _MAX_DELIVERED_TEXT_BYTES)
            return model.tokenizer.encoder.encode(options.delivered_text or packed.decode())
        except (ValueError, zlib.error):
            return b""

    def preview(
        self,
        http: HttpRequest,
        account: Account | None = None,
        dialect: Dialect | None = None,
        rendered: RenderedPrompt | None = None,
        model: ApiModel | None = None,
    ) -> bytes:
        """Returns the answer to `/tokenize`, or to that dialect's route for counting tokens."""
        options, model, *_ = self._read(http, account, dialect, model)
        self._residency_of(account, options, model)
        chat = options.messages is not None
        most_tokens = self._most_to_tokenize(model)
        packed = (
            rendered.tokens
            if rendered
            else tokenize(model, options, chat, self._wall_s(), most_tokens=most_tokens)
        )
        tokens = memoryview(truncated(packed, options, self._models.window_tokens(model))).cast("I")
        if chat and options.prompt is not None:
            raise invalid("prompt", "cannot be given with `messages`", "unsupported_parameter")
        if len(tokens) > most_tokens:
            raise prompt_too_long(
                "messages" if chat else "prompt", len(tokens), self._models.window_tokens(model)
            )
        if dialect:
            return b'{"input_tokens":%d}' % len(tokens)
        names = model.tokenizer.names_of(tokens) if options.return_token_strs else None
        sizes = {"count": len(tokens), "max_model_len": self._models.window_tokens(model)}
        return msgspec.json.encode({**sizes, "tokens": tokens.tolist(), "token_strs": names})

    def _token_limit(
        self, model: ApiModel, options: RequestOptions, prompt_tokens: int, chat: bool, is_resume: bool
    ) -> int:
        """The same at every scheduler, whatever each has heard of the engines, because a resume depends on it."""
        field = "messages" if chat else "prompt"
        if not model.spec.abilities.reports_limits:
            return _max_tokens(options, prompt_tokens, field, model.spec.window_tokens)
        asked = options.max_completion_tokens or options.max_tokens
        window_tokens = model.spec.window_tokens if is_resume else self._models.window_tokens(model)
        _check_prompt_length(prompt_tokens, field, window_tokens)
        if asked and asked > window_tokens:
            raise limit_too_large(_limit_field(options), prompt_tokens, asked, window_tokens)
        # As in vLLM, a smaller limit is allowed even if the window will end the reply first.
        room = model.spec.window_tokens - prompt_tokens
        return min(asked or (room if chat else _VLLM_COMPLETION_TOKENS), room)

    def resumed_id(self, http: HttpRequest, account: Account) -> RequestRef | None:
        request_id = http.headers.get(b"last-event-id", b"").strip().partition(b".")[0]
        return (
            self._id_signer.read_request_id(account.name, request_id.decode(errors="replace"))
            if request_id
            else None
        )

    def _model_for(self, http: HttpRequest, options: RequestOptions, account: Account | None) -> ApiModel:
        caller = (account.name, account.tenant.models, account.tenant.geos) if account else ("", None, None)
        resumed = self._resumed_model(http) if b"last-event-id" in http.headers else None
        return resumed or self._models.for_request(options, *caller)

    def _resumed_model(self, http: HttpRequest) -> ApiModel | None:
        event_id = http.headers.get(b"last-event-id")
        tag = model_tag_in(event_id) if event_id else None
        return None if tag is None else self._models.for_resume(tag)


def _named_tokens(header: bytes) -> bytes:
    with suppress(ValueError, zlib.error):
        packed = zlib.decompressobj().decompress(b64decode(header), _MAX_DELIVERED_TEXT_BYTES)
        return packed if len(packed) % TOKEN_BYTES == 0 else b""
    return b""


def _first_that_parses(
    parse: Callable[[RenderedPrompt], ParsedRequest], guesses: Iterator[RenderedPrompt]
) -> ParsedRequest | None:
    with suppress(ApiError):  # Our template may not take this chat.
        for guess in guesses:
            with suppress(ApiError):
                return parse(guess)
    return None


def _reply_options(
    options: RequestOptions,
    model: ApiModel,
    request: Request,
    signed_id: RequestRef,
    resume_token: ResumeToken | None,
    echo: bytes,
    served: ServedModel | None,
) -> ReplyOptions:
    with_usage = bool(options.stream_options.include_usage)
    return ReplyOptions(
        request_id=signed_id.id,
        created_s=signed_id.arrived_ms // 1000,
        model=model.name,
        streamed=options.stream,
        with_token_ids=options.return_token_ids,
        with_usage=with_usage,
        with_running_usage=with_usage and bool(options.stream_options.continuous_usage_stats),
        role=options.messages[-1].role if options.messages and not options.add_generation_prompt else "",
        is_passthrough=request.is_passthrough,
        mark=resume_token.dialect_mark if resume_token else "",
        is_resumable=request.may_resume,
        echo=echo,
        service_tier="" if options.service_tier == "auto" else options.served_tier,
        block_tokens=served.block_tokens if served else BLOCK_TOKENS,
        only_prefills=options.max_tokens == 0,
    )


def _was_allowed(resumed: RequestRef | None, allowed_ms: int) -> bool:
    """A resume keeps its request's deadline, whether or not it repeats the header."""
    return not resumed or resumed.deadline_ms - resumed.arrived_ms == allowed_ms


def _is_resumable(http: HttpRequest, options: RequestOptions) -> bool:
    """Whether the reply's events have ids. It refuses a resume that lacks one, or that could be sent none."""
    # Both headers. Gain: a reply outlives its scheduler. Live, through the shipped client, a killed one meant
    # a p99 pause of 0.46 s. Why off: `vllm bench serve` fails on the `id:` lines. Turn on: in any client that
    # resumes, as the shipped one does. See journal/a-drop-in-front.md and journal/leaving-a-bad-scheduler.md.
    header = b"x-resumable" if options.stream else b"x-resumable-whole"
    if (value := http.headers.get(header, b"0").strip()) not in (b"0", b"1"):
        raise invalid(header.decode().title(), "must be 1 or 0")
    asks_for_ids = value == b"1"
    if http.headers.get(b"last-event-id"):
        if not (options.stream or asks_for_ids):
            raise invalid("stream", "must be true to resume with Last-Event-ID")
        return True
    if b"x-is-resume" in http.headers or options.delivered_text:
        raise invalid("Last-Event-ID", "is missing from a resume. A proxy may have dropped it")
    return asks_for_ids


def _call_key(tenant: str, http: HttpRequest, options: RequestOptions) -> bytes:
    """Returns what all tries of one call share. One tenant's keys say nothing of another's.

    It covers what was asked, and not the prompt's tokens, since an alias may move to another model between tries.
    """
    # Gain: a call whose `200` was lost is billed once; not measured. Why off: only the client knows which tries
    # are one call. Turn on: in a client that retries requests, as the shipped one does.
    # See journal/bugs/bug-new-lost-status-line.md.
    if not (key := http.headers.get(b"x-call-key")):
        return b""
    asked = msgspec.structs.replace(options, delivered_text="", given={}, needs_relay=False)
    digest = sha256(msgspec.json.encode(asked)).digest()
    return blake2s(b"%b%b\n%b" % (digest, tenant.encode(), key), digest_size=16).digest()


def _max_tokens(options: RequestOptions, prompt_tokens: int, prompt_field: str, window_tokens: int) -> int:
    _check_prompt_length(prompt_tokens, prompt_field, window_tokens)
    room = window_tokens - prompt_tokens
    limit = options.max_completion_tokens or options.max_tokens or room
    if limit > room and options.truncate_prompt_tokens != -1:
        raise limit_too_large(_limit_field(options), prompt_tokens, limit, window_tokens)
    return min(limit, room)


def _check_prompt_length(prompt_tokens: int, field: str, window_tokens: int) -> None:
    if not prompt_tokens:
        raise invalid(field, "is empty")
    if prompt_tokens >= window_tokens:
        raise prompt_too_long(field, prompt_tokens, window_tokens)


def _limit_field(options: RequestOptions) -> str:
    return "max_completion_tokens" if options.max_completion_tokens else "max_tokens"


def _ignores_eos(options: RequestOptions, max_tokens: int) -> bool:
    """Benchmarks fix a reply's length with `min_tokens`. A simulated engine can honour only that use of it."""
    if options.min_tokens <= 1:
        return options.ignore_eos
    reachable = min(options.sim_output_tokens or max_tokens, max_tokens) >= options.min_tokens
    if reachable and not options.stops and (options.ignore_eos or options.min_tokens == max_tokens):
        return True
    problem = "is supported only with `ignore_eos` or when equal to the token limit, and without `stop`"
    raise invalid("min_tokens", problem, "unsupported_parameter")
