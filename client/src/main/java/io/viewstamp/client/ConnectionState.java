package io.viewstamp.client;

/** Whether a namespace serves this client. It says nothing about leadership, which has its own deadline. */
public enum ConnectionState {
    CONNECTED,
    /** Calls, renewals or streams have waited for two seconds, and no member has served any. The client keeps trying. */
    DISCONNECTED
}
