#!/usr/bin/env escript
%%! +S 4
%% A middle tier with an Erlang process for each connection, which makes one call.
%% Arguments: the port to listen on, the back end's, and the truth file.
-mode(compile).

main([Port, Backend, Truth]) ->
    Options = [binary, {active, false}, {nodelay, true}, {ip, loopback}, {backlog, 1024}],
    {ok, Listener} = gen_tcp:listen(list_to_integer(Port), Options),
    accept(Listener, list_to_integer(Backend), Truth).

accept(Listener, Backend, Truth) ->
    {ok, Client} = gen_tcp:accept(Listener),
    spawn(fun() ->
        {ok, Back} = gen_tcp:connect({127, 0, 0, 1}, Backend, [binary, {active, false}]),
        serve(Client, Back, Truth, gen_tcp:recv(Client, 0))
    end),
    accept(Listener, Backend, Truth).

serve(Client, Back, Truth, {ok, Head}) ->
    Start = os:perf_counter(),
    [_, _, Request, <<"1">>, Account | _] = string:lexemes(Head, "/ "),
    gen_tcp:send(Back, ["GET /commit/", Request, "/17/", Account, " HTTP/1.1\r\nHost: lab\r\n\r\n"]),
    {ok, _} = gen_tcp:recv(Back, 0),
    {ok, {_, Port}} = inet:peername(Client),
    Format = "{\"type\":\"hop\",\"request\":~s,\"hop\":1,\"parent\":null,\"host\":\"erlang\","
        "\"client\":\"127.0.0.1:~b\",\"start_mono_ns\":~b,\"end_mono_ns\":~b}~n",
    Line = io_lib:format(Format, [Request, Port, Start, os:perf_counter()]),
    gen_tcp:send(Client, "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nok\n"),
    file:write_file(Truth, Line, [append, raw]),
    serve(Client, Back, Truth, gen_tcp:recv(Client, 0));
serve(_, _, _, _) ->
    ok.
