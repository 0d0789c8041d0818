from viewstamp._proto import keys_pb2 as _keys_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class WatchRequest(_message.Message):
    __slots__ = ("key", "range_end", "start_revision", "with_previous", "exclude_puts", "exclude_deletes", "accept_fragments", "start_change_index", "gateway_client_id", "is_continuation")
    KEY_FIELD_NUMBER: _ClassVar[int]
    RANGE_END_FIELD_NUMBER: _ClassVar[int]
    START_REVISION_FIELD_NUMBER: _ClassVar[int]
    WITH_PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    EXCLUDE_PUTS_FIELD_NUMBER: _ClassVar[int]
    EXCLUDE_DELETES_FIELD_NUMBER: _ClassVar[int]
    ACCEPT_FRAGMENTS_FIELD_NUMBER: _ClassVar[int]
    START_CHANGE_INDEX_FIELD_NUMBER: _ClassVar[int]
    GATEWAY_CLIENT_ID_FIELD_NUMBER: _ClassVar[int]
    IS_CONTINUATION_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    range_end: bytes
    start_revision: int
    with_previous: bool
    exclude_puts: bool
    exclude_deletes: bool
    accept_fragments: bool
    start_change_index: int
    gateway_client_id: int
    is_continuation: bool
    def __init__(self, key: _Optional[bytes] = ..., range_end: _Optional[bytes] = ..., start_revision: _Optional[int] = ..., with_previous: bool = ..., exclude_puts: bool = ..., exclude_deletes: bool = ..., accept_fragments: bool = ..., start_change_index: _Optional[int] = ..., gateway_client_id: _Optional[int] = ..., is_continuation: bool = ...) -> None: ...

class Event(_message.Message):
    __slots__ = ("deleted", "key_value", "previous")
    DELETED_FIELD_NUMBER: _ClassVar[int]
    KEY_VALUE_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_FIELD_NUMBER: _ClassVar[int]
    deleted: bool
    key_value: _keys_pb2.KeyValue
    previous: _keys_pb2.KeyValue
    def __init__(self, deleted: bool = ..., key_value: _Optional[_Union[_keys_pb2.KeyValue, _Mapping]] = ..., previous: _Optional[_Union[_keys_pb2.KeyValue, _Mapping]] = ...) -> None: ...

class WatchResponse(_message.Message):
    __slots__ = ("complete_revision", "events", "revision", "next_change_index")
    COMPLETE_REVISION_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    NEXT_CHANGE_INDEX_FIELD_NUMBER: _ClassVar[int]
    complete_revision: int
    events: _containers.RepeatedCompositeFieldContainer[Event]
    revision: int
    next_change_index: int
    def __init__(self, complete_revision: _Optional[int] = ..., events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ..., revision: _Optional[int] = ..., next_change_index: _Optional[int] = ...) -> None: ...
