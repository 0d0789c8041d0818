package io.viewstamp.statemachine.tickets;

import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.keys.KeyStore;
import io.viewstamp.statemachine.keys.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the tickets that cover a key or session of a {@link Footprint}. The ticket of a session covers its present keys. */
final class TicketIndex {
    private final KeyStore keys;
    private final Function<Ticket, List<KeyRange>> rangeSelector;
    private final NavigableMap<byte[], List<Ticket>> ticketsByKey = new TreeMap<>(Arrays::compareUnsigned);
    private final Map<Long, List<Ticket>> ticketsBySessionId = new TreeMap<>();
    private final Set<Ticket> rangeTickets = new LinkedHashSet<>();

    TicketIndex(KeyStore keys, Function<Ticket, List<KeyRange>> rangeSelector) {
        this.rangeSelector = rangeSelector;
        this.keys = keys;
    }

    void addTicket(Ticket ticket) {
        for (KeyRange range : rangeSelector.apply(ticket)) {
            if (range.isSingleKey) {
                ticketsByKey
                        .computeIfAbsent(range.start, _ -> new ArrayList<>(1))
                        .add(ticket);
            } else {
                rangeTickets.add(ticket);
            }
        }
        if (ticket.sessionId != 0) {
            ticketsBySessionId
                    .computeIfAbsent(ticket.sessionId, _ -> new ArrayList<>(1))
                    .add(ticket);
        }
    }

    void removeTicket(Ticket ticket) {
        rangeSelector.apply(ticket).forEach(range -> removeEntry(ticketsByKey, range.start, ticket));
        removeEntry(ticketsBySessionId, ticket.sessionId, ticket);
        rangeTickets.remove(ticket);
    }

    private static <K> void removeEntry(Map<K, List<Ticket>> map, K key, Ticket ticket) {
        map.computeIfPresent(key, (_, tickets) -> tickets.remove(ticket) && tickets.isEmpty() ? null : tickets);
    }

    /** Returns any ticket that overlaps {@code footprint} and passes {@code filter}, or null. */
    @Nullable
    Ticket findTicket(Footprint footprint, Predicate<Ticket> filter) {
        Ticket found = null;
        for (int index = 0; found == null && index < footprint.ranges.size(); index++) {
            found = findByRange(footprint.ranges.get(index), filter);
        }
        for (int index = 0; found == null && index < footprint.sessionIds.size(); index++) {
            found = findFirst(ticketsBySessionId.get(footprint.sessionIds.getLong(index)), filter);
        }
        if (found == null && footprint.listsAllSessions) {
            found = findInLists(ticketsBySessionId.values(), filter);
        }
        if (found == null && footprint.listedSessionId != 0) {
            Predicate<Ticket> deletesListedKey = filter.and(ticket -> rangeSelector.apply(ticket).stream()
                    .anyMatch(range -> keys.hasSessionKeyIn(footprint.listedSessionId, range)));
            found = findInLists(ticketsByKey.values(), deletesListedKey);
            found = found == null ? findFirst(rangeTickets, deletesListedKey) : found;
        }
        return found;
    }

    private @Nullable Ticket findByRange(KeyRange range, Predicate<Ticket> filter) {
        Ticket found = range.isSingleKey ? findByKey(range.start, filter) : findByInterval(range, filter);
        return found != null
                ? found
                : findFirst(
                        rangeTickets,
                        filter.and(
                                ticket -> rangeSelector.apply(ticket).stream().anyMatch(range::overlapsRange)));
    }

    private @Nullable Ticket findByKey(byte[] key, Predicate<Ticket> filter) {
        Ticket found = findFirst(ticketsByKey.get(key), filter);
        byte[] record = found == null && !ticketsBySessionId.isEmpty() ? keys.tree.get(key) : null;
        return record == null ? found : findFirst(ticketsBySessionId.get(Records.getSessionId(record)), filter);
    }

    private @Nullable Ticket findByInterval(KeyRange range, Predicate<Ticket> filter) {
        for (Map.Entry<byte[], List<Ticket>> entry :
                ticketsByKey.tailMap(range.start).entrySet()) {
            if (!range.containsKey(entry.getKey())) {
                break;
            }
            Ticket found = findFirst(entry.getValue(), filter);
            if (found != null) {
                return found;
            }
        }
        return findInLists(
                ticketsBySessionId.values(), filter.and(ticket -> keys.hasSessionKeyIn(ticket.sessionId, range)));
    }

    private static @Nullable Ticket findInLists(Collection<List<Ticket>> lists, Predicate<Ticket> filter) {
        return lists.stream().flatMap(List::stream).filter(filter).findFirst().orElse(null);
    }

    private static @Nullable Ticket findFirst(@Nullable Collection<Ticket> tickets, Predicate<Ticket> filter) {
        return tickets == null || tickets.isEmpty()
                ? null
                : tickets.stream().filter(filter).findFirst().orElse(null);
    }
}
