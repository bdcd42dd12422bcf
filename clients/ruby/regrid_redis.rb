# Sets redis-rb 4.8 up for regrid's agent.
require "redis"

module Regrid
  # Is a Redis that sends nothing twice, and waits long enough to hear each outcome.
  class Redis < ::Redis
    # It waits this many seconds longer than the agent.
    MARGIN = 2

    # It takes redis-rb's options, and the agent's timeout in seconds.
    #: (?Hash[Symbol, untyped]) -> void
    def initialize(options = {})
      super({ timeout: options.fetch(:agent_timeout, 5) + MARGIN }.merge(options, reconnect_attempts: 0))
      _client.extend(Connection)
    end

    # Overrides methods of Redis::Client.
    module Connection
      # The original sends a blocking command again whenever its connection breaks, whatever reconnect_attempts says.
      #: (Array[untyped], Numeric) ?{ (untyped) -> untyped } -> untyped
      def call_with_timeout(command, wait, &block)
        with_socket_timeout(patience_for(wait)) { call(command, &block) }
      end

      # The original gives a blocking command of a pipeline no more time than its wait.
      #: (::Redis::Pipeline) -> Array[untyped]
      def call_pipelined(pipeline)
        waits = pipeline.timeouts.map { |wait| wait && patience_for(wait) }
        pipeline.define_singleton_method(:timeouts) { waits }
        super
      end

      # The original goes on with a transaction on its next connection, where its WATCH is unknown.
      #: (Array[untyped]) -> void
      def write(command)
        @watched ||= {}
        case command.first.to_s.downcase
        when "watch" then command.drop(1).flatten.each { |key| @watched[key.to_s] = connection }
        when "unwatch", "exec", "discard" then @watched.clear
        when "multi" then demand_guards
        end
        super
      end

      private

      #: (Numeric) -> Numeric
      def patience_for(wait) = wait.zero? ? 0 : timeout + wait

      #: () -> void
      def demand_guards
        return if @watched.each_value.all? { |watcher| watcher.equal?(connection) }

        @watched.clear
        raise ::Redis::CommandError, "EXECABORT Transaction discarded because the connection of its WATCH was lost."
      end
    end
  end
end
