# Sets redis-rb 4.8 or 5 up for regrid's agent.
require "redis"

unless ["~> 4.8", "~> 5.3"].any? { |wanted| Gem::Requirement.new(wanted).satisfied_by?(Gem::Version.new(Redis::VERSION)) }
  raise LoadError, "Regrid::Redis needs redis-rb 4.8, or 5 from 5.3 on, and cannot make #{Redis::VERSION} safe"
end

module Regrid
  # Is a Redis that sends nothing twice, and waits long enough to hear each outcome.
  class Redis < ::Redis
    # It waits this many seconds longer than the agent.
    MARGIN = 2

    # It takes redis-rb's options, and the agent's timeout in seconds.
    #: (?Hash[Symbol, untyped]) -> void
    def initialize(options = {})
      own = { timeout: options.fetch(:agent_timeout, 5) + MARGIN }.merge(options.except(:agent_timeout), reconnect_attempts: 0)
      if ::Redis::VERSION.start_with?("4.")
        super(own)
        _client.extend(Connection)
      else
        super(own.merge(middlewares: Array(own[:middlewares]) | [Middleware]))
      end
    end

    # Left to itself, redis-rb goes on with a transaction on its next connection, where its WATCH is unknown.
    module Guards
      private

      # Sees a command before it is written. The watcher stands for its connection.
      #: (Array[untyped], Object) -> void
      def guard(command, watcher)
        @watched ||= {}
        case command.first.to_s.downcase
        when "watch" then command.drop(1).flatten.each { |key| @watched[key.to_s] = watcher }
        when "unwatch", "exec", "discard" then @watched.clear
        when "multi" then demand_guards(watcher)
        end
      end

      #: (Object) -> void
      def demand_guards(watcher)
        return if @watched.each_value.all? { |earlier| earlier.equal?(watcher) }

        @watched.clear
        raise ::Redis::CommandError, "EXECABORT Transaction discarded because the connection of its WATCH was lost."
      end
    end

    # Is for redis-rb 5, whose client has one of these, and calls it once it is connected.
    module Middleware
      include Guards

      #: (untyped) { () -> untyped } -> untyped
      def connect(config)
        @watcher = Object.new
        super
      end

      #: (Array[untyped], untyped) { (untyped) -> untyped } -> untyped
      def call(command, config)
        guard(command, @watcher)
        super
      end

      #: (Array[Array[untyped]], untyped) { (untyped) -> untyped } -> untyped
      def call_pipelined(commands, config)
        commands.each { |command| guard(command, @watcher) }
        super
      end
    end

    # Overrides methods of redis-rb 4's Redis::Client.
    module Connection
      include Guards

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

      #: (Array[untyped]) -> void
      def write(command)
        guard(command, connection)
        super
      end

      private

      #: (Numeric) -> Numeric
      def patience_for(wait) = wait.zero? ? 0 : timeout + wait
    end
  end
end
